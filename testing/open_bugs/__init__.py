"""A test for each open bug, which is expected to fail until the bug is fixed."""
