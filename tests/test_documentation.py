"""Every relative link in the documentation leads to an existing file and heading."""

import re
from collections import Counter
from functools import cache
from itertools import pairwise
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt

REPOSITORY_DIRECTORY = Path(__file__).parents[1]


@cache
def parse_page(page):
    return MarkdownIt().enable("table").parse(page.read_text(encoding="utf-8"))


def list_anchors(page):
    """Return the anchors that GitHub generates for the headings of `page`."""
    anchors = []
    occurrences = Counter()
    for token, next_token in pairwise(parse_page(page)):
        if token.type == "heading_open":
            heading = "".join(child.content for child in next_token.children)
            slug = re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-")
            anchors.append(f"{slug}-{occurrences[slug]}" if occurrences[slug] else slug)
            occurrences[slug] += 1
    return anchors


def list_links(page):
    return [
        child.attrs["href" if child.type == "link_open" else "src"]
        for token in parse_page(page)
        for child in token.children or []
        if child.type in ("link_open", "image")
    ]


def is_link_broken(page, link):
    url = urlsplit(link)
    if url.scheme:
        return False
    target = (page.parent / unquote(url.path)).resolve() if url.path else page
    if not target.exists():
        return True
    return bool(url.fragment) and unquote(url.fragment) not in list_anchors(target)


def find_broken_links(page):
    return [link for link in list_links(page) if is_link_broken(page, link)]


def test_all_relative_links_and_anchors_resolve():
    patterns = ["README.md", "CHANGELOG.md", "docs/**/*.md", "journal/**/*.md"]
    pages = [page for pattern in patterns for page in REPOSITORY_DIRECTORY.glob(pattern)]

    broken_links = [
        f"{page.relative_to(REPOSITORY_DIRECTORY)}: {link}"
        for page in pages
        for link in find_broken_links(page)
    ]

    assert REPOSITORY_DIRECTORY / "docs/reference/api.md" in pages
    assert not broken_links, "\n".join(broken_links)


def test_missing_files_and_headings_are_reported(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(
        "# The `[fleet]` table\n\n"
        "[valid](#the-fleet-table) [external](https://example.org/missing) [heading](page.md#missing)\n\n"
        "| Column |\n|---|\n| ![image](missing.png) |\n"
    )

    assert find_broken_links(page) == ["page.md#missing", "missing.png"]
