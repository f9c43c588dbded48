"""An audit of drill records, written from the documents alone. It shares no code with the product."""
