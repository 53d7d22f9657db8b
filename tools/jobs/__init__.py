"""What `./test` runs, and how it shares the machine's cores among it. CONTRIBUTING.md describes both."""
