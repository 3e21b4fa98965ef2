"""Records and checks a history of the SQL endpoint and the native ports; see README.md."""
