// What toml++'s shared library would supply.
#define TOML_IMPLEMENTATION
#include <toml++/toml.h>
