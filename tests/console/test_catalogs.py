"""The Spanish catalogs against the messages in the console's source, and against the server's codes."""

import ast
import json
import re
from pathlib import Path

import cuesta.console
from cuesta.risk import warnings

STATIC_DIRECTORY = Path(cuesta.console.__file__).with_name("static")
SOURCE = "\n".join(path.read_text() for path in STATIC_DIRECTORY.rglob("*.js") if path.name != "i18n.js")
MESSAGES = [json.loads(text) for text in re.findall(r'\btranslate\(\s*("(?:[^"\\]|\\.)*")\s*[,)]', SOURCE)]
TRANSLATIONS = [
    entry
    for path in STATIC_DIRECTORY.glob("locales/es/*.json")
    for entry in json.loads(path.read_text()).items()
]

# Proper names, HTTP headers and GeoJSON.
UNTRANSLATED_LITERALS = {
    "Cuesta",
    "Google Maps",
    "Apple Maps",
    "Signed webhook",  # The API sends this name, which the console compares and then translates.
    "Content-Type",
    "Retry-After",
    "Idempotency-Key",
    "Current-Token",
    "File-Size",
    "Attempt-Time",
    "Bearer ",
    "GeoJSON",
    "Point",
    "LineString",
    "Polygon",
}
# The console's requests never cause these, or it describes them by their HTTP status.
GENERIC_CODES = {
    "invalid_json",
    "unsupported_media_type",
    "internal_error",
    "too_many_requests",
    "owner_unavailable",
}


def list_keys(*module_paths):
    source = "".join((STATIC_DIRECTORY / "js" / path).read_text() for path in module_paths)
    return set(re.findall(r"^  (\w+):", source, re.MULTILINE))


def list_server_codes(*package_paths):
    """Return the codes with which the packages create errors and notes."""
    paths = (path for each in package_paths for path in (STATIC_DIRECTORY.parents[1] / each).rglob("*.py"))
    calls = (
        node for path in paths for node in ast.walk(ast.parse(path.read_text())) if isinstance(node, ast.Call)
    )
    return {
        argument.value
        for call in calls
        if re.search(r"(?<!Http)Error$|create_note$|__init__$", ast.unparse(call.func))
        for argument in call.args
        if isinstance(argument, ast.Constant) and re.fullmatch("[a-z_]+", str(argument.value))
    }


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


def test_no_text_bypasses_translation():
    token = r'//.*|/\*[\s\S]*?\*/|translate\(\s*"(?:[^"\\]|\\.)*"|["`]([A-Z][a-z]+[^"`$\n]*)'
    assert set(re.findall(token, SOURCE)) - {""} <= UNTRANSLATED_LITERALS


def test_every_problem_and_note_of_the_server_has_a_text():
    import_keys = list_keys("views/import-problems.js", "views/import-notes.js")
    assert list_server_codes("geometry/files") - import_keys == set()
    codes = list_server_codes("api", "storage", "domain", "geometry", "risk")
    assert codes - import_keys - list_keys("problems.js") == GENERIC_CODES


def test_every_warning_of_the_server_has_a_text():
    # The summary of a change set replaces these two.
    expected = {"drops_moves", "keeps_individual_fences"}
    assert warnings._MESSAGES.keys() - list_keys("operations/warning-texts.js") == expected
