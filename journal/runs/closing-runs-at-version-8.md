# The closing runs at version 8

## Planted bugs

Two of them needed [other checks](../decisions/planted-bugs.md#at-version-8). The runs of the rest are under way.
