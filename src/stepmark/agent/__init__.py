"""The agent: supervises one worker process, owns its snapshot buffers and moves its parts."""
