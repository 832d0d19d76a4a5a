"""The console's static files."""

import functools
import hashlib
import re
from importlib.metadata import distribution
from pathlib import Path

STATIC_DIRECTORY = Path(__file__).resolve().with_name("static")
_LEAFLET = distribution("xstatic-leaflet")
LEAFLET_DIRECTORY = str(_LEAFLET.locate_file("xstatic/pkg/leaflet/data"))

_STATIC_IMPORT = re.compile(r' from "(\.[^"]+)";$', re.MULTILINE)


def compute_asset_digest() -> str:
    """Return a name that changes with the content of any file, so that browsers can cache each for ever."""
    digest = hashlib.sha256(_LEAFLET.version.encode())
    for path in sorted(STATIC_DIRECTORY.rglob("*.*")):
        digest.update(path.read_bytes())
    return digest.hexdigest()[:12]


def list_imported_modules(entry_path: str) -> list[str]:
    """Return the module `entry_path` and all that it imports statically, relative to STATIC_DIRECTORY."""
    modules = [entry_path]
    for module in modules:
        modules += [path for path in _list_direct_imports(module) if path not in modules]
    return modules


def map_view_imports() -> dict[str, list[str]]:
    """Return the modules that each view needs in addition to those of the index page."""
    loaded = set(list_imported_modules("js/main.js"))
    views = map(_get_relative_path, STATIC_DIRECTORY.glob("js/views/**/*.js"))
    return {view: [path for path in list_imported_modules(view) if path not in loaded] for view in views}


@functools.cache
def _list_direct_imports(module_path: str) -> list[str]:
    module = STATIC_DIRECTORY / module_path
    specifiers = _STATIC_IMPORT.findall(module.read_text("utf-8"))
    return [_get_relative_path(module.parent / specifier) for specifier in specifiers]


def _get_relative_path(path: Path) -> str:
    return path.resolve().relative_to(STATIC_DIRECTORY).as_posix()
