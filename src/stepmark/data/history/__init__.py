"""What a job has read: stored with its cursor, and replayed without the job or its files."""
