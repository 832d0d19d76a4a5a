"""`cuesta serve` whose system clock is an hour ahead while DIRECTORY has a file named after its address."""

import os
import sys
import time
from pathlib import Path

from cuesta.cli.main import main

if __name__ == "__main__":
    flag_path = Path(sys.argv[1]) / os.environ["CUESTA_NODE_ADDRESS"]
    read_time = time.time
    time.time = lambda: read_time() + 3600 * flag_path.exists()
    sys.argv[1] = "serve"
    main()
