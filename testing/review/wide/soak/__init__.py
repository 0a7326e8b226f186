"""An hour of steady load with faults, in which time, memory and disks are judged too."""
