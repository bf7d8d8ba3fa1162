// Boost.JSON's own definitions, which one file of a program must hold.
#include <boost/json/src.hpp>
