/* Linked into the static binary only.
 *
 * glibc has /etc/hosts and DNS built in. For any other source in /etc/nsswitch.conf it loads the
 * machine's libraries, which is safe only if they are of the version that was linked. So the static
 * binary keeps to those two, as one built on musl does. */

#include <features.h>
#include <nss.h>

#if !__GLIBC_PREREQ(2, 34)
#error "The static binary needs glibc 2.34 or later to build, as in Debian 12 and Ubuntu 22.04."
#endif

__attribute__((constructor)) static void use_built_in_resolvers(void) {
    __nss_configure_lookup("hosts", "files dns");
}
