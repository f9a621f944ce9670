// The ADL queries for RDataFrame, with the algorithms of examples/adl_compiled.py.
#include <ROOT/RDataFrame.hxx>
#include <ROOT/RVec.hxx>
#include <algorithm>
#include <array>
#include <cmath>
#include <stdexcept>

namespace {
using ROOT::RVecF;
using ROOT::RVecI;
constexpr float kZMass = 91.1876f, kTopMass = 172.5f, kPi = M_PI;

struct Momentum {
  float px, py, pz, energy;

  Momentum operator+(const Momentum &o) const { return {px + o.px, py + o.py, pz + o.pz, energy + o.energy}; }
  float ComputeMass() const { return std::sqrt(std::max(0.f, energy * energy - px * px - py * py - pz * pz)); }
};

struct Particles {
  const RVecF &pt, &eta, &phi, &mass;

  int GetCount() const { return pt.size(); }
  Momentum ComputeMomentum(int i) const {
    const float pz = pt[i] * std::sinh(eta[i]);
    const float energy = std::sqrt(pt[i] * pt[i] + pz * pz + mass[i] * mass[i]);
    return {pt[i] * std::cos(phi[i]), pt[i] * std::sin(phi[i]), pz, energy};
  }
  float ComputePairMass(int i, int j) const { return (ComputeMomentum(i) + ComputeMomentum(j)).ComputeMass(); }
};

bool HasTwoJets(const RVecF &jetPt) {
  int count = 0;
  for (float pt : jetPt) count += pt > 40;
  return count >= 2;
}

bool HasZCandidate(const RVecF &pt, const RVecF &eta, const RVecF &phi, const RVecF &mass, const RVecI &charge) {
  const Particles muons{pt, eta, phi, mass};
  for (int i = 0; i < muons.GetCount(); ++i)
    for (int j = i + 1; j < muons.GetCount(); ++j)
      if (charge[i] != charge[j])
        if (const float pairMass = muons.ComputePairMass(i, j); pairMass > 60 && pairMass < 120) return true;
  return false;
}

// Returns the trijet's pt and its highest b-tag value.
std::array<float, 2> FindTrijet(const RVecF &pt, const RVecF &eta, const RVecF &phi, const RVecF &mass,
                                const RVecF &btag) {
  const Particles jets{pt, eta, phi, mass};
  const int count = jets.GetCount();
  ROOT::VecOps::RVecN<Momentum, 32> momenta;
  for (int i = 0; i < count; ++i) momenta.push_back(jets.ComputeMomentum(i));
  float bestDistance = INFINITY;
  std::array<int, 3> bestIndexes{0, 1, 2};
  for (int i = 0; i < count - 2; ++i)
    for (int j = i + 1; j < count - 1; ++j) {
      const Momentum dijet = momenta[i] + momenta[j];
      for (int k = j + 1; k < count; ++k)
        if (const float distance = std::abs((dijet + momenta[k]).ComputeMass() - kTopMass); distance < bestDistance) {
          bestDistance = distance;
          bestIndexes = {i, j, k};
        }
    }
  const auto [i, j, k] = bestIndexes;
  const Momentum trijet = momenta[i] + momenta[j] + momenta[k];
  return {std::hypot(trijet.px, trijet.py), std::max({btag[i], btag[j], btag[k]})};
}

bool IsNearLepton(float jetEta, float jetPhi, const RVecF &pt, const RVecF &eta, const RVecF &phi) {
  for (size_t i = 0; i < pt.size(); ++i) {
    const float deltaEta = jetEta - eta[i], deltaPhi = kPi - std::abs(std::abs(jetPhi - phi[i]) - kPi);
    if (deltaEta * deltaEta + deltaPhi * deltaPhi < 0.16f && pt[i] > 10) return true;
  }
  return false;
}

float SumIsolatedJets(const RVecF &pt, const RVecF &eta, const RVecF &phi, const RVecF &muonPt, const RVecF &muonEta,
                      const RVecF &muonPhi, const RVecF &electronPt, const RVecF &electronEta,
                      const RVecF &electronPhi) {
  float total = 0;
  for (size_t i = 0; i < pt.size(); ++i) {
    if (pt[i] <= 30 || IsNearLepton(eta[i], phi[i], muonPt, muonEta, muonPhi)) continue;
    if (!IsNearLepton(eta[i], phi[i], electronPt, electronEta, electronPhi)) total += pt[i];
  }
  return total;
}

// Returns -1 if the event has no Z candidate.
float ComputeTransverseMass(const RVecF &electronPt, const RVecF &electronEta, const RVecF &electronPhi,
                            const RVecF &electronMass, const RVecI &electronCharge, const RVecF &muonPt,
                            const RVecF &muonEta, const RVecF &muonPhi, const RVecF &muonMass, const RVecI &muonCharge,
                            float met, float metPhi) {
  const Particles flavors[] = {{electronPt, electronEta, electronPhi, electronMass},
                               {muonPt, muonEta, muonPhi, muonMass}};
  const RVecI *charges[] = {&electronCharge, &muonCharge};
  float bestDistance = INFINITY;
  std::array<int, 3> best{};
  for (int flavor : {0, 1})
    for (int i = 0; i < flavors[flavor].GetCount(); ++i)
      for (int j = i + 1; j < flavors[flavor].GetCount(); ++j) {
        if ((*charges[flavor])[i] == (*charges[flavor])[j]) continue;
        if (const float distance = std::abs(flavors[flavor].ComputePairMass(i, j) - kZMass); distance < bestDistance) {
          bestDistance = distance;
          best = {flavor, i, j};
        }
      }
  if (bestDistance == INFINITY) return -1;
  float pt = 0, phi = 0;
  for (int flavor : {0, 1})
    for (int i = 0; i < flavors[flavor].GetCount(); ++i)
      if (flavors[flavor].pt[i] > pt && (flavor != best[0] || (i != best[1] && i != best[2]))) {
        pt = flavors[flavor].pt[i];
        phi = flavors[flavor].phi[i];
      }
  return std::sqrt(2 * pt * met * (1 - std::cos(phi - metPhi)));
}

std::vector<ROOT::RDF::RResultPtr<TH1D>> BookHistograms(ROOT::RDataFrame &frame, int query) {
  const ROOT::RDF::TH1DModel model{"", "", 128, 0, 256};
  switch (query) {
    case 1:
      return {frame.Histo1D<float>(model, "MET_pt")};
    case 2:
      return {frame.Histo1D<RVecF>(model, "Jet_pt")};
    case 3: {
      const auto selectCentral = [](const RVecF &pt, const RVecF &eta) {
        RVecF selected;
        for (size_t i = 0; i < pt.size(); ++i)
          if (std::abs(eta[i]) < 1) selected.push_back(pt[i]);
        return selected;
      };
      return {frame.Define("pt", selectCentral, {"Jet_pt", "Jet_eta"}).Histo1D<RVecF>(model, "pt")};
    }
    case 4:
      return {frame.Filter(HasTwoJets, {"Jet_pt"}).Histo1D<float>(model, "MET_pt")};
    case 5:
      return {frame.Filter([](int count) { return count >= 2; }, {"nMuon"})
                  .Filter(HasZCandidate, {"Muon_pt", "Muon_eta", "Muon_phi", "Muon_mass", "Muon_charge"})
                  .Histo1D<float>(model, "MET_pt")};
    case 6: {
      auto trijets = frame.Filter([](int count) { return count >= 3; }, {"nJet"})
                         .Define("trijet", FindTrijet, {"Jet_pt", "Jet_eta", "Jet_phi", "Jet_mass", "Jet_btag"})
                         .Define("pt", [](const std::array<float, 2> &values) { return values[0]; }, {"trijet"})
                         .Define("btag", [](const std::array<float, 2> &values) { return values[1]; }, {"trijet"});
      return {trijets.Histo1D<float>(model, "pt"), trijets.Histo1D<float>({"", "", 128, 0, 1}, "btag")};
    }
    case 7:
      return {frame.Define("ht", SumIsolatedJets,
                           {"Jet_pt", "Jet_eta", "Jet_phi", "Muon_pt", "Muon_eta", "Muon_phi", "Electron_pt",
                            "Electron_eta", "Electron_phi"})
                  .Histo1D<float>(model, "ht")};
    case 8:
      return {frame.Filter([](int first, int second) { return first + second >= 3; }, {"nElectron", "nMuon"})
                  .Define("mass", ComputeTransverseMass,
                          {"Electron_pt", "Electron_eta", "Electron_phi", "Electron_mass", "Electron_charge", "Muon_pt",
                           "Muon_eta", "Muon_phi", "Muon_mass", "Muon_charge", "MET_pt", "MET_phi"})
                  .Filter([](float mass) { return mass >= 0; }, {"mass"})
                  .Histo1D<float>(model, "mass")};
  }
  throw std::out_of_range("query must be between 1 and 8, not " + std::to_string(query));
}
}  // namespace

std::vector<std::vector<double>> RunAdlQuery(int query, const std::vector<std::string> &paths) {
  ROOT::RDataFrame frame("Events", paths);
  std::vector<std::vector<double>> counts;
  for (auto &histogram : BookHistograms(frame, query))
    counts.emplace_back(histogram->GetArray(), histogram->GetArray() + histogram->GetNcells());
  return counts;
}
