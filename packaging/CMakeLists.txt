include(GNUInstallDirs)

install(TARGETS varve COMPONENT program)
install(FILES ../README.md ../CHANGELOG.md ../LICENSE TYPE DOC COMPONENT program)
# The manual, and all that it links to.
install(DIRECTORY ../docs ../journal TYPE DOC COMPONENT program)
install(FILES ../tests/audit/promises.md DESTINATION ${CMAKE_INSTALL_DOCDIR}/tests/audit
        COMPONENT program)
install(DIRECTORY ../clients/python/examples DESTINATION ${CMAKE_INSTALL_DOCDIR}/clients/python
        COMPONENT program PATTERN __pycache__ EXCLUDE)
install(DIRECTORY deploy TYPE DOC COMPONENT program)

# These name absolute paths and a system user, so only the Debian package has them.
install(FILES varve.service DESTINATION /lib/systemd/system COMPONENT service EXCLUDE_FROM_ALL)
install(FILES 60-varve-host-clock.rules DESTINATION /lib/udev/rules.d COMPONENT service
        EXCLUDE_FROM_ALL)
install(FILES varve.toml DESTINATION /etc/varve COMPONENT service EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Varve project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "replicated key-value store that reads at any timestamp")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "One leader and many followers share checkpoints in a directory or an S3 bucket.\nEvery node serves reads and writes, over Redis's protocol.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS redis-tools)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA conffiles postinst prerm postrm)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
include(CPack)
