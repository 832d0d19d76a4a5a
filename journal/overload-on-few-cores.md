# Overload on few cores
