"""Each promise is a query for its counter-examples, with edits to the record that it must notice."""
