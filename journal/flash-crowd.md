# The flash crowd on separate machines

## Questions

The flash crowd has only run at 300 logins/s on one machine, with an emulated network.

1. A tenth of it: what does each role cost with its mix, and what fails beside real loss, a pause and a killed relay? That sizes the full run.
