#include "sequencer/flight_window.h"

#include <vector>

#include <gtest/gtest.h>

namespace varve {
namespace {

// Fills the window, and has each batch take this long.
void Round(FlightWindow& window, Duration took) {
  std::vector<FlightWindow::Flight> flights(Tuning{}.records_in_flight);
  for (auto& flight : flights) flight = window.OnSent(window.batch_bytes());
  for (const auto& flight : flights) window.OnStored(flight, took);
}

TEST(FlightWindow, ShrinksForAQueueButNotForAShortStall) {
  const Tuning tuning;
  FlightWindow window(tuning, 150ms);
  for (int round = 0; round < 5; ++round) Round(window, 150ms);
  ASSERT_EQ(window.batch_bytes(), tuning.record_bytes);

  for (const Duration took : {450ms, 150ms, 450ms}) Round(window, took);
  EXPECT_EQ(window.batch_bytes(), tuning.record_bytes);
  Round(window, 450ms);
  EXPECT_LT(window.batch_bytes(), tuning.record_bytes);
}

TEST(FlightWindow, HoldsAFewBatchesAtFirstAndAnyNumberOnAWideLink) {
  FlightWindow window(Tuning{}, 150ms);
  std::vector<FlightWindow::Flight> flights;
  while (window.has_room()) flights.push_back(window.OnSent(window.batch_bytes()));
  EXPECT_EQ(flights.size(), 4);
  for (const auto& flight : flights) window.OnStored(flight, 150ms);

  for (int round = 0; round < 7; ++round) Round(window, 150ms);
  window.OnSent(kGiB);
  EXPECT_TRUE(window.has_room());
}

}  // namespace
}  // namespace varve
