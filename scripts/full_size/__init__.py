"""The full-size run, on machines of your own. docs/operating/load-testing.md has the steps."""
