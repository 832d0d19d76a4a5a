"""The programs, configuration and start-up checks of a host. Local clusters use them too."""
