"""An outside check of Nordlicht's promises. See README.md."""
