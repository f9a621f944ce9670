// The peer of analysis.py: one typed RDataFrame graph that reads jets only for events with one lepton.
// Arguments: thread count, tasks per thread, event weight, files. Prints the seconds of a second run, then the bins.
#include <Math/Vector4D.h>
#include <ROOT/RDataFrame.hxx>
#include <ROOT/RVec.hxx>
#include <ROOT/TTreeProcessorMT.hxx>
#include <TH1D.h>
#include <TROOT.h>
#include <TRandom3.h>
#include <TStopwatch.h>

using ROOT::RVecB, ROOT::RVecF, ROOT::RVecI;
constexpr int kVariationCount = 11;

struct Jet {
   ROOT::Math::XYZTVector momentum;
   double pt;
   bool is_tagged;
   size_t index;
};

struct Slot {
   std::vector<TH1D> histograms{2 * kVariationCount, TH1D("", "", 25, 50, 550)};
   std::vector<Jet> jets;
   TRandom3 generator{0};
};

double ComputeTopMass(const std::vector<Jet> &jets)
{
   double best_pt_squared = -1, mass = 0;
   for (size_t i = 0; i < jets.size(); ++i)
      for (size_t j = i + 1; j < jets.size(); ++j)
         for (size_t k = j + 1; k < jets.size(); ++k) {
            const auto trijet = jets[i].momentum + jets[j].momentum + jets[k].momentum;
            if ((jets[i].is_tagged | jets[j].is_tagged | jets[k].is_tagged) & (trijet.Perp2() > best_pt_squared))
               best_pt_squared = trijet.Perp2(), mass = trijet.M();
         }
   return mass;
}

bool HasOneLepton(const RVecF &electron_pt, const RVecF &electron_eta, const RVecF &electron_sip, const RVecI &level,
                  const RVecF &muon_pt, const RVecF &muon_eta, const RVecF &muon_sip, const RVecB &is_tight,
                  const RVecF &isolation)
{
   const auto is_prompt = [](float pt, float eta, float sip) { return (pt > 30) & (std::abs(eta) < 2.1) & (sip < 4); };
   int count = 0;
   for (size_t i = 0; i < electron_pt.size(); ++i)
      count += is_prompt(electron_pt[i], electron_eta[i], electron_sip[i]) & (level[i] == 4);
   for (size_t i = 0; i < muon_pt.size(); ++i)
      count += is_prompt(muon_pt[i], muon_eta[i], muon_sip[i]) & is_tight[i] & (isolation[i] < 0.15);
   return count == 1;
}

std::vector<TH1D> RunAnalysis(const std::vector<std::string> &paths, double weight)
{
   ROOT::RDataFrame frame("Events", paths);
   std::vector<Slot> slots(frame.GetNSlots());
   const auto fill_regions = [&](unsigned slot_index, const RVecF &raw_pt, const RVecF &eta, const RVecF &phi,
                                 const RVecF &mass, const RVecF &btag, const RVecI &jet_id) {
      auto &[histograms, jets, generator] = slots[slot_index];
      for (int variation = 0; variation < 3 && eta.size() >= 4; ++variation) {
         jets.clear();
         double ht = 0;
         int tag_count = 0;
         for (size_t i = 0; i < eta.size(); ++i) {
            if (!(std::abs(eta[i]) < 2.4 && jet_id[i] & 4))
               continue;
            const double pt = raw_pt[i] * (variation == 2 ? generator.Gaus(1, 0.05) : variation ? 1.03 : 1);
            if (pt > 30) {
               jets.push_back({{}, pt, btag[i] > 0.5, i});
               ht += pt, tag_count += btag[i] > 0.5;
            }
         }
         if (jets.size() < 4 || tag_count == 0)
            continue;
         if (tag_count > 1)
            for (auto &jet : jets)
               jet.momentum = ROOT::Math::PtEtaPhiMVector(jet.pt, eta[jet.index], phi[jet.index], mass[jet.index]);
         TH1D *region = &histograms[tag_count == 1 ? 0 : kVariationCount];
         const double observable = tag_count == 1 ? ht : ComputeTopMass(jets);
         region[variation].Fill(observable, weight);
         for (int index = 0; index < 8 && variation == 0; ++index)
            region[3 + index].Fill(observable, weight * (1 + (index % 2 ? -1 : 1) * jets[index / 2].pt * 0.075 / 50));
      }
   };
   frame
      .Filter(HasOneLepton, {"Electron_pt", "Electron_eta", "Electron_sip3d", "Electron_cutBased", "Muon_pt",
                             "Muon_eta", "Muon_sip3d", "Muon_tightId", "Muon_pfRelIso04_all"})
      .ForeachSlot(fill_regions, {"Jet_pt", "Jet_eta", "Jet_phi", "Jet_mass", "Jet_btagCSVV2", "Jet_jetId"});
   for (size_t slot_index = 1; slot_index < slots.size(); ++slot_index)
      for (int index = 0; index < 2 * kVariationCount; ++index)
         slots[0].histograms[index].Add(&slots[slot_index].histograms[index]);
   return slots[0].histograms;
}

int main(int argument_count, char **arguments)
{
   TH1::AddDirectory(false);
   ROOT::EnableImplicitMT(std::stoi(arguments[1]));
   ROOT::TTreeProcessorMT::SetTasksPerWorkerHint(std::stoi(arguments[2]));
   const std::vector<std::string> paths(arguments + 4, arguments + argument_count);
   RunAnalysis({paths[0]}, 1);
   TStopwatch stopwatch;
   const auto histograms = RunAnalysis(paths, std::stod(arguments[3]));
   printf("%g\n", stopwatch.RealTime());
   for (const auto &histogram : histograms)
      for (int bin = 0; bin < histogram.GetNcells(); ++bin)
         printf("%.17g\n", histogram.GetBinContent(bin));
}
