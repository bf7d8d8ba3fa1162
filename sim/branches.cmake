# Writes to OUTPUT the name of each branch that REACHED marks in SOURCES.
set(names "")
foreach(source IN LISTS SOURCES)
  file(READ ${source} text)
  string(REGEX MATCHALL "REACHED\\([^;]+" calls "${text}")
  string(REGEX MATCHALL "\"[a-z_.]+\"" found "${calls}")
  list(APPEND names ${found})
endforeach()
list(TRANSFORM names REPLACE "\"" "")
list(REMOVE_DUPLICATES names)
list(SORT names)

list(JOIN names "\",\n\"" quoted)
file(WRITE ${OUTPUT} "\"${quoted}\",\n")
