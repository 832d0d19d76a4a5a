"""The console's static files."""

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


def list_imported_modules(entry_path: str) -> list[Path]:
    """Return the module `entry_path` and all that it imports statically, relative to STATIC_DIRECTORY."""
    modules = [STATIC_DIRECTORY / entry_path]
    for module in modules:
        imported = [
            (module.parent / path).resolve() for path in _STATIC_IMPORT.findall(module.read_text("utf-8"))
        ]
        modules += [path for path in imported if path not in modules]
    return [module.relative_to(STATIC_DIRECTORY) for module in modules]
