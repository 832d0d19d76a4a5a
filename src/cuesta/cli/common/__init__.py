"""Options, output and error reporting that the commands share."""
