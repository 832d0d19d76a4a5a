"""What a restore keeps of the database that it replaces, and what it advances or revokes."""
