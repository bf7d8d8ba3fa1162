// Preloaded, this gives a process another machine's name, with no namespace to show it.
#include <string.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <unistd.h>

int uname(struct utsname* machine) {
  const long result = syscall(SYS_uname, machine);
  strcpy(machine->nodename, "another-machine");
  return (int)result;
}
