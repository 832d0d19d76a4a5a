"""`cuesta serve` that has the migrations in DIRECTORY, if that has a file named after its address."""

import os
import sys
from pathlib import Path

from cuesta.storage.maintenance import schema

if __name__ == "__main__":
    directory = Path(sys.argv[1])
    if (directory / os.environ["CUESTA_NODE_ADDRESS"]).exists():
        schema.MIGRATION_DIRECTORY = directory

    from cuesta.cli.main import main

    sys.argv[1] = "serve"
    main()
