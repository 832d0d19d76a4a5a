"""The Spanish catalogs against the messages in the console's source."""

import json
import re
from pathlib import Path

import cuesta.console

STATIC_DIRECTORY = Path(cuesta.console.__file__).with_name("static")
SOURCE = "\n".join(path.read_text() for path in STATIC_DIRECTORY.rglob("*.js") if path.name != "i18n.js")
MESSAGES = [json.loads(text) for text in re.findall(r'\btranslate\(\s*("(?:[^"\\]|\\.)*")\s*[,)]', SOURCE)]
TRANSLATIONS = [
    entry
    for path in STATIC_DIRECTORY.glob("locales/es/*.json")
    for entry in json.loads(path.read_text()).items()
]


def list_placeholders(message):
    return [set(re.findall(r"\{\w+\}", form)) for form in message.split("|")]


def test_every_message_is_a_literal():
    assert len(re.findall(r"\btranslate\(", SOURCE)) == len(MESSAGES)


def test_catalogs_have_exactly_the_messages_of_the_source():
    assert {message for message, _ in TRANSLATIONS} == set(MESSAGES)


def test_translations_keep_placeholders_and_plural_forms():
    for message, translation in TRANSLATIONS:
        assert list_placeholders(translation) == list_placeholders(message), message


def test_no_message_contains_an_api_field_name():
    texts = [re.sub(r"\{\w+\}", "", text) for entry in TRANSLATIONS for text in entry]
    assert [text for text in texts if re.search(r"\w_\w", text)] == []
